// One vCPU's SQLite database, and transactions on it in the manner of TPC-B.
//
// Beside the database, a bank keeps a digest of what it must hold: the sum of a hash of each value
// with its row. A transaction takes out the values that it read and puts in those that it wrote,
// so a wrong read shows in the digest for good, even if the row is written again.
//
// Every function calls fail() if SQLite reports an error.
#pragma once

#include <stdint.h>

struct Bank;

// Call it once, before any vCPU opens a bank.
void bank_initialize(void);

// Fills the slice of the vCPU `index` with rows.
struct Bank* bank_open(uint64_t index);

void bank_transact(struct Bank* bank);

// Reads every value of every row, and runs SQLite's integrity_check. Calls fail() if any is wrong.
void bank_check(struct Bank* bank);
