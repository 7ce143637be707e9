#include "bank.h"

#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>

#include "board.h"

enum { kBranches = 10, kTellers = 100, kHistoryRows = 50000, kRowsPerCommit = 200 };

// The columns of `accounts`.
enum { kId, kBranch, kBalance, kOpened, kHolder, kCard, kNote, kColumns };

static const char kSchema[] =
    "PRAGMA journal_mode = off; PRAGMA locking_mode = exclusive; PRAGMA mmap_size = 2147418112;"
    "CREATE TABLE branches (id INTEGER PRIMARY KEY, balance INT);"
    "CREATE TABLE tellers (id INTEGER PRIMARY KEY, balance INT);"
    "CREATE TABLE history (slot INTEGER PRIMARY KEY, number INT, account INT, teller INT,"
    "  amount INT);"
    "CREATE TABLE accounts (id INTEGER PRIMARY KEY, branch INT, balance INT, opened INT,"
    "  holder TEXT, card TEXT, note TEXT);";

struct Bank {
  sqlite3* db;
  sqlite3_stmt *begin, *commit, *read, *credit, *annotate, *teller, *branch, *record;
  uint64_t seed, rows, transactions;
  double zipf_root;  // The hundredth root of rows + 1.
  uint64_t digest;   // Of `accounts`.
  int64_t tellers[kTellers], branches[kBranches];
};

// Random numbers and hashes.

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

static uint64_t draw(uint64_t* dice) { return mix(*dice += 0x9e3779b97f4a7c15); }

static uint64_t draw_below(uint64_t* dice, uint64_t limit) {
  return (unsigned __int128)draw(dice) * limit >> 64;
}

struct Text {
  const char* letters;
  int length;
};

static struct Text draw_text(uint64_t* dice, int shortest, int longest) {
  const char* letters = (char*)TEXT_ADDRESS + draw_below(dice, control()->text_bytes - longest);
  return (struct Text){letters, shortest + (int)draw_below(dice, longest - shortest + 1)};
}

static struct Text draw_note(uint64_t* dice) { return draw_text(dice, 60, 240); }

static uint64_t hash_number(uint64_t id, int column, uint64_t value) {
  return mix(mix(id * kColumns + column) + value);
}

static uint64_t hash_text(uint64_t id, int column, struct Text text) {
  uint64_t hash = text.length;
  int at = 0;
  for (; at + 8 <= text.length; at += 8) hash = mix(hash + *(const uint64_t*)(text.letters + at));
  uint64_t tail = 0;
  for (; at < text.length; ++at) tail = tail << 8 | (uint8_t)text.letters[at];
  return hash_number(id, column, mix(hash) + tail);
}

// Keys.

static double hundredth_power(double x) {
  double x4 = x * x * x * x, x20 = x4 * x4 * x4 * x4 * x4;
  return x20 * x20 * x20 * x20 * x20;
}

static double hundredth_root(double x) {
  double low = 1;
  for (double step = 0.5; step > 1e-15; step /= 2) {
    if (hundredth_power(low + step) <= x) low += step;
  }
  return low;
}

// Skewed keys follow Zipf's law with an exponent of 0.99, as in YCSB. A large prime scatters the
// popular rows over the table.
static uint64_t draw_account(const struct Bank* bank, uint64_t* dice) {
  if (!control()->skewed) return draw_below(dice, bank->rows);
  double uniform = (double)(draw(dice) >> 11) * 0x1p-53;
  uint64_t rank = (uint64_t)hundredth_power(1 + uniform * (bank->zipf_root - 1));
  return rank * 2654435761 % bank->rows;
}

// A transaction follows from its number, so the check can draw it again.
struct Transaction {
  uint64_t account, teller;
  int64_t amount;
  struct Text note;  // Empty in four of five.
};

static struct Transaction draw_transaction(const struct Bank* bank, uint64_t number) {
  uint64_t dice = mix(bank->seed + number);
  struct Transaction drawn = {draw_account(bank, &dice)};
  drawn.teller = draw_below(&dice, kTellers);
  drawn.amount = (int64_t)draw_below(&dice, 10001) - 5000;
  if (draw_below(&dice, 5) == 0) drawn.note = draw_note(&dice);
  return drawn;
}

// SQLite.

static void expect(sqlite3* db, int result, int expected) {
  if (result != expected) fail(sqlite3_errmsg(db));
}

static sqlite3_stmt* prepare(struct Bank* bank, const char* sql) {
  sqlite3_stmt* statement = NULL;
  expect(bank->db, sqlite3_prepare_v2(bank->db, sql, -1, &statement, NULL), SQLITE_OK);
  return statement;
}

// Returns whether there is a row.
static int step(sqlite3_stmt* statement) {
  int result = sqlite3_step(statement);
  if (result != SQLITE_ROW) expect(sqlite3_db_handle(statement), result, SQLITE_DONE);
  return result == SQLITE_ROW;
}

// Runs a statement that returns no rows, with `numbers` for its first parameters.
static void execute(sqlite3_stmt* statement, int count, const int64_t* numbers) {
  for (int i = 0; i < count; ++i) sqlite3_bind_int64(statement, i + 1, numbers[i]);
  step(statement);
  sqlite3_reset(statement);
}

#define EXECUTE(statement, ...) \
  execute(statement, sizeof((int64_t[]){__VA_ARGS__}) / 8, (int64_t[]){__VA_ARGS__})

static void bind_text(sqlite3_stmt* statement, int parameter, struct Text text) {
  sqlite3_bind_text(statement, parameter, text.letters, text.length, SQLITE_STATIC);
}

static struct Text column_text(sqlite3_stmt* row, int column) {
  const char* letters = sqlite3_column_blob(row, column);
  return (struct Text){letters, sqlite3_column_bytes(row, column)};
}

static uint64_t database_bytes(struct Bank* bank) {
  sqlite3_int64 bytes = 0;
  sqlite3_serialize(bank->db, "main", &bytes, SQLITE_SERIALIZE_NOCOPY);
  return bytes;
}

// Loading.

static void add_account(struct Bank* bank, sqlite3_stmt* insert) {
  uint64_t id = bank->rows++, dice = mix(bank->seed - id - 1);
  int64_t numbers[kHolder] = {id, id % kBranches};
  numbers[kBalance] = draw_below(&dice, 10000000);
  numbers[kOpened] = 1000000000 + draw_below(&dice, 700000000);
  for (int column = 0; column < kHolder; ++column) {
    bank->digest += hash_number(id, column, numbers[column]);
  }

  char card[32];
  for (size_t i = 0; i < sizeof card; ++i) card[i] = "0123456789abcdef"[draw(&dice) % 16];
  struct Text texts[kColumns] = {[kCard] = {card, sizeof card}};
  texts[kHolder] = draw_text(&dice, 20, 60);
  texts[kNote] = draw_note(&dice);
  for (int column = kHolder; column < kColumns; ++column) {
    bank->digest += hash_text(id, column, texts[column]);
    bind_text(insert, column + 1, texts[column]);
  }
  execute(insert, kHolder, numbers);
}

static void add_balances(struct Bank* bank, const char* sql, int count) {
  sqlite3_stmt* insert = prepare(bank, sql);
  for (int id = 0; id < count; ++id) EXECUTE(insert, id);
  sqlite3_finalize(insert);
}

static void load(struct Bank* bank) {
  add_balances(bank, "INSERT INTO branches VALUES (?, 0)", kBranches);
  add_balances(bank, "INSERT INTO tellers VALUES (?, 0)", kTellers);
  sqlite3_stmt* insert = prepare(bank, "INSERT INTO accounts VALUES (?, ?, ?, ?, ?, ?, ?)");
  do {
    EXECUTE(bank->begin);
    for (int i = 0; i < kRowsPerCommit; ++i) add_account(bank, insert);
    EXECUTE(bank->commit);
  } while (database_bytes(bank) < control()->load_bytes);
  sqlite3_finalize(insert);
  bank->zipf_root = hundredth_root((double)bank->rows + 1);
  arena()->rows = bank->rows;
}

void bank_initialize(void) {
  sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  sqlite3_config(SQLITE_CONFIG_MULTITHREAD);
  if (sqlite3_initialize() != SQLITE_OK) fail("SQLite cannot start");
}

struct Bank* bank_open(uint64_t index) {
  struct Bank* bank = malloc(sizeof *bank);
  *bank = (struct Bank){.seed = mix(index + 1)};
  if (sqlite3_open(":memory:", &bank->db) != SQLITE_OK) fail("SQLite cannot open a database");
  uint64_t bytes = control()->slice_bytes;
  unsigned char* slice = (unsigned char*)SLICES_ADDRESS + index * bytes;
  expect(bank->db, sqlite3_deserialize(bank->db, "main", slice, 0, bytes, 0), SQLITE_OK);
  expect(bank->db, sqlite3_exec(bank->db, kSchema, NULL, NULL, NULL), SQLITE_OK);

  bank->begin = prepare(bank, "BEGIN");
  bank->commit = prepare(bank, "COMMIT");
  bank->read = prepare(bank, "SELECT balance, note FROM accounts WHERE id = ?");
  bank->credit = prepare(bank, "UPDATE accounts SET balance = ?2 WHERE id = ?1");
  bank->annotate = prepare(bank, "UPDATE accounts SET balance = ?2, note = ?3 WHERE id = ?1");
  bank->teller = prepare(bank, "UPDATE tellers SET balance = balance + ?2 WHERE id = ?1");
  bank->branch = prepare(bank, "UPDATE branches SET balance = balance + ?2 WHERE id = ?1");
  bank->record = prepare(bank, "REPLACE INTO history VALUES (?, ?, ?, ?, ?)");
  load(bank);
  return bank;
}

// Transactions.

static void update_account(struct Bank* bank, const struct Transaction* transaction) {
  uint64_t id = transaction->account;
  sqlite3_bind_int64(bank->read, 1, id);
  if (!step(bank->read)) fail("an account is missing");
  int64_t before = sqlite3_column_int64(bank->read, 0), after = before + transaction->amount;
  bank->digest += hash_number(id, kBalance, after) - hash_number(id, kBalance, before);
  if (transaction->note.length) {
    bank->digest -= hash_text(id, kNote, column_text(bank->read, 1));
    bank->digest += hash_text(id, kNote, transaction->note);
    bind_text(bank->annotate, 3, transaction->note);
  }
  sqlite3_reset(bank->read);
  EXECUTE(transaction->note.length ? bank->annotate : bank->credit, id, after);
}

void bank_transact(struct Bank* bank) {
  uint64_t number = bank->transactions++;
  struct Transaction drawn = draw_transaction(bank, number);
  uint64_t branch = drawn.teller % kBranches;
  EXECUTE(bank->begin);
  update_account(bank, &drawn);
  EXECUTE(bank->teller, drawn.teller, drawn.amount);
  EXECUTE(bank->branch, branch, drawn.amount);
  EXECUTE(bank->record, number % kHistoryRows, number, drawn.account, drawn.teller, drawn.amount);
  EXECUTE(bank->commit);
  bank->tellers[drawn.teller] += drawn.amount;
  bank->branches[branch] += drawn.amount;
  arena()->transactions = bank->transactions;
}

// The check.

static void check_accounts(struct Bank* bank) {
  sqlite3_stmt* row = prepare(bank, "SELECT * FROM accounts");
  uint64_t digest = 0;
  while (step(row)) {
    uint64_t id = sqlite3_column_int64(row, kId);
    for (int column = 0; column < kColumns; ++column) {
      digest += column < kHolder ? hash_number(id, column, sqlite3_column_int64(row, column))
                                 : hash_text(id, column, column_text(row, column));
    }
  }
  if (digest != bank->digest) fail("an account is wrong, or was when it was read");
  sqlite3_finalize(row);
}

static void check_balances(struct Bank* bank, const char* sql, const int64_t* balances, int count) {
  sqlite3_stmt* row = prepare(bank, sql);
  for (int id = 0; id < count; ++id) {
    if (!step(row) || sqlite3_column_int64(row, 0) != id ||
        sqlite3_column_int64(row, 1) != balances[id]) {
      fail("a teller or a branch is wrong");
    }
  }
  sqlite3_finalize(row);
}

static void check_history(struct Bank* bank) {
  sqlite3_stmt* row = prepare(bank, "SELECT * FROM history");
  for (uint64_t slot = 0; slot < kHistoryRows && slot < bank->transactions; ++slot) {
    uint64_t number = slot + (bank->transactions - 1 - slot) / kHistoryRows * kHistoryRows;
    struct Transaction drawn = draw_transaction(bank, number);
    const int64_t values[] = {slot, number, drawn.account, drawn.teller, drawn.amount};
    if (!step(row)) fail("the history lacks a row");
    for (int column = 0; column < sqlite3_column_count(row); ++column) {
      if (sqlite3_column_int64(row, column) != values[column]) fail("the history is wrong");
    }
  }
  sqlite3_finalize(row);
}

static void check_integrity(struct Bank* bank) {
  sqlite3_stmt* row = prepare(bank, "PRAGMA integrity_check(1)");
  const char* verdict = step(row) ? (const char*)sqlite3_column_text(row, 0) : "no verdict";
  if (strcmp(verdict, "ok") != 0) fail(sqlite3_mprintf("integrity_check: %s", verdict));
  sqlite3_finalize(row);
}

void bank_check(struct Bank* bank) {
  // SQLite's cache could hide what is in the slice.
  sqlite3_db_release_memory(bank->db);
  check_accounts(bank);
  check_balances(bank, "SELECT * FROM tellers", bank->tellers, kTellers);
  check_balances(bank, "SELECT * FROM branches", bank->branches, kBranches);
  check_history(bank);
  check_integrity(bank);
  arena()->database_bytes = database_bytes(bank);
}
