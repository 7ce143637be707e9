# A failing cell of Nova's passed for an empty host

**Fixed.** Found by reading. Nova answers a filtered list of instances or migrations with 200, and leaves out each cell whose database fails. (So its source says. For the one failure that we tried, a revoked grant, Zed trips over the error and answers 500.)
The planner looked the host's service up first, which fails for such a cell. But if the database failed after that, the empty lists counted as "Nova has nothing left there", and a reboot rested on the agent's proof alone.

The first idea was to look the service up again after the lists. That would miss a single query that fails, as when a database fails over.
Now an empty list counts only if it comes twice, with the service listed after each. Two failures around a good answer could still pass.

`test_the_empty_list_of_a_failing_cell_does_not_grant_a_reboot` got a grant before the cure, with one failed call and with four.

## Beside it: a move that was sent again after a 401
A planner asks for no move under a token with access rules. It checked the token that it had, but not the one from the login after a 401, though the credential's file may have changed by then.
The check is now made for each sending. `test_a_move_is_not_asked_for_again_under_a_token_with_access_rules` failed before.
