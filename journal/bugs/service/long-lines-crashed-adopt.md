# Very long lines crashed `adopt` and `--check-config`

**Fixed.** A line of a configuration may not have over 1,000 dots without a comma.

Found by an independent tester: SIGSEGV for a `cpu_dedicated_set` of 120 KB, and for a TOML key with 200,000 dots. Only root can write those files, and nothing was changed.

**Cause.** `std::regex_match` recurses for each letter, and toml++ for each part of a key.

**Fix.** Nova's line is split without a regular expression, and the dots are counted before toml++ sees them. A bound on a line's length would have refused a long list of hosts.
The count does not parse quotes, so a key that is made to defeat it, with commas in quoted parts, still gets through.

**Tests.** `test_a_very_long_list_of_cores_is_read` and `test_a_key_of_very_many_parts_is_refused`.
