# What the planner assumes of Nova's API

All calls are in `src/fleet/planner/nova`. This list is for whoever checks them against Nova's reference.

*Ref* is a file of Nova's `api-ref/source`, and *history* is `nova/api/openstack/compute/rest_api_version_history.rst`. Other paths are Nova's source.
**Read** means that the named place was opened, in Nova 26.2.2 (Zed) or in the reference. **Seen** means that a real Zed answered so: `tests/support/fleet/novas_answers.json` has those answers.
**Recalled** means neither, and needs the closest look.

## Versions and tokens
| we assume | where | |
| --- | --- | --- |
| `X-OpenStack-Nova-API-Version: 2.84` gives everything below. That is Ussuri. An older Nova answers 406, which the drain shows | History, 2.84 | Read and seen, with the 406 for a version that is too new |
| `POST /v3/auth/tokens` with an application credential answers 201, with `X-Subject-Token`, the catalog, and `application_credential.access_rules` if it has any | Keystone's api-ref, `v3/application-credentials.inc` | Seen |
| The catalog's one endpoint of type `compute`, in the region and for the interface given, is the base of all paths | | Seen |
| An expired or revoked token gets 401 from the middleware, before Nova has done anything. So we log in and send the call once more, also a POST. `os-migrateLive` answers before it schedules, so no later 401 of another service reaches us | keystonemiddleware's `auth_token`, `__call__`; `api/openstack/compute/migrate_server.py` | Read, and the 401 is seen |
| Nothing else is sent again by the client. After a timeout or a 5xx, a move may have begun. The next list shows it as `MIGRATING`, and it is followed. A second request meanwhile gets 409 | `compute/api.py`, `live_migrate` | Read and seen |
| Nova uses the caller's token for other services until the move has ended. So a move begins with a token of at most a minute | [draining-through-nova.md](draining-through-nova.md) | Seen, with access rules. An expiry in mid-move was not tried |
| An error's body is one object around `message`. Nova's own 404 has the key `itemNotFound`, and no other 404 means "deleted" | Ref, each "Error response codes" | Seen |

## Services
| we assume | where | |
| --- | --- | --- |
| `GET /os-services?binary=nova-compute[&host=H]` is not paged. `id` is a UUID from 2.53 | Ref `os-services.inc`; `api/openstack/compute/services.py` | Seen; the source is read |
| A service of a cell that is down has only `binary`, `host` and the status `UNKNOWN`. We then ask nothing else about that host | History, 2.69; `services.py`, `_get_service_detail` | Read |
| `PUT /os-services/ID` with `status` and `disabled_reason` stores that reason, and enabling clears it | Ref `os-services.inc` | Seen |
| Nova's own reasons begin with `AUTO: `, and it enables only those by itself | `virt/libvirt/driver.py`, `DISABLE_PREFIX` | The prefix is read, the rest recalled |
| `updated_at` changes with each heartbeat, by default every 10 s, **and with any other write**: a PUT, or the new version that an upgraded nova-compute stores once, before it serves calls. So [two changes](../bugs/fleet/version-write-passed-for-a-heartbeat.md) that are not ours prove a heartbeat | `service.py`, `_update_service_ref`; `servicegroup/drivers/db.py` | Read, and the heartbeat is seen |
| `state` is `up` for a minute after the last heartbeat, and no other write prolongs that | `servicegroup/drivers/db.py`, `is_up` | Read |
| The first heartbeat comes once nova-compute serves calls | `service.py`, `Service.start` | Read |

## Instances
| we assume | where | |
| --- | --- | --- |
| `GET /servers/detail?all_tenants=1&host=H` lists all projects' instances there. Without the right, Nova drops the filter and the fields `OS-EXT-SRV-ATTR:*` silently, so an instance without them is an error | Ref `servers.inc` | Seen with the right, recalled without |
| That list leaves soft-deleted instances out, unless it has `soft_deleted=1` | `db/main/api.py`, `instance_get_all_by_filters_sort` | Read and seen |
| An instance shows `locked`, but not by whom. The filter `locked_by` takes `admin` and `owner`. An administrator of the instance's own project locks as its owner. Only an administrator can undo an administrator's lock, or act on a locked instance | `compute/api.py`, `lock` and `check_instance_lock`; `api/openstack/compute/lock_server.py` | Read, and the filters are seen |
| The actions `lock`, with `locked_reason`, and `unlock` work in any state, and an administrator's lock replaces the owner's. `restore` heeds a lock. `snapshot` and the reclaiming of a soft-deleted instance do not | `compute/api.py`; `compute/manager.py`, `_reclaim_queued_deletes` | Read. Both actions are seen on a soft-deleted instance |
| A filtered list of instances or migrations [leaves out a cell that fails](../bugs/fleet/failing-cell-passed-for-an-empty-host.md), and still answers 200 | `compute/multi_cell_list.py` | Read. With the cell's grant revoked, Zed gave 500 for both lists, and `UNKNOWN` for the service |
| A page is full exactly if it has `servers_links`. The next has `marker=` the last id | `api/openstack/common.py`, `_get_collection_links` | Read and seen |
| `OS-EXT-SRV-ATTR:instance_name` is libvirt's name, and `:host` is the service's host | Ref `servers.inc` | Seen |
| `OS-EXT-STS:power_state` is 1 for running and 3 for paused | Ref `parameters.yaml` | 1 is seen, 3 recalled |
| `GET /servers/ID` has `server_groups` from 2.71. `GET /os-server-groups/ID` has `policy` and `members`, and answers an administrator for any project | `api/openstack/compute/server_groups.py`; `policies/server_groups.py` | Read, and Nova 31 answered the planner in the demo. The tests' stand-in has no recording of a group |
| `os-migrateLive` with `host: null` and `block_migration: "auto"` is for `ACTIVE` and `PAUSED` instances without a task. It sets the task before it answers 202, and schedules afterwards | Ref `servers-admin-action.inc`; `compute/api.py` | Read and seen |

## A migration's states
| we assume | where | |
| --- | --- | --- |
| `GET /os-migrations` lists the latest first, and takes `limit`, `status`, `instance_uuid`, `migration_type` and `source_compute`. `host` matches either end. An unconfirmed resize may be beyond the first page, and is then asked for by its status | Ref `os-migrations.inc`; `db/main/api.py`, `migration_get_all_by_filters` | Read |
| The statuses are those in `src/fleet/nova_states.cc`. The reference has no list | Each assignment in `compute`, `conductor` and `virt/libvirt` | Read. Those of live migrations, and `finished`, are seen |
| If the scheduler finds no host, the record is `error` with no `dest_compute`, and the instance is `ACTIVE` with no task | `conductor/manager.py`, `_live_migrate` | Seen |
| The instance gets its new host and loses its task before the source has cleaned up. The record is `completed` only after that | `compute/manager.py`, `_post_live_migration` | Read |
| A record can stay open for good, if a nova-compute is killed. We wait two minutes for one whose instance has no task | | Recalled |
| The reason is the `details` of an event of the latest action `live-migration`. Actions are listed latest first | History, 2.84 | Read and seen |
| `GET /servers/ID/migrations` lists a migration as `running` while it can be forced, with a number as its `id`. It leaves out one in postcopy | Ref `server-migrations.inc`; `db/main/api.py`, `migration_get_in_progress_by_instance` | Read and seen |
| `force_complete` needs that status and the task `migrating`, and answers 202 before it acts | Ref `server-migrations.inc` | Read and seen |
| It starts postcopy if the source's nova.conf permits that, and otherwise **pauses the guest**. So an agent asks only for a move for which libvirt has permitted postcopy | `virt/libvirt/migration.py`, `run_tasks` | Seen for postcopy, recalled for the pause |
