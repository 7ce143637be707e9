-- pgbench's bank for sysbench, with rows like real ones: a uuid, an address, a time, an amount and
-- 60 to 240 characters of English. It runs unchanged on PostgreSQL and on MariaDB.

sysbench.cmdline.options = {
  rows = {"accounts", 1000},
  english = {"a file of text", ""},
  rewrite = {"the percentage of transactions that also replace the account's text", 0},
}

local BRANCHES, TELLERS = 100, 1000
local uniform = sysbench.rand.uniform
local db, english

function thread_init()
  db = sysbench.sql.driver():connect()
  english = io.open(sysbench.opt.english):read("*a"):gsub("[^%w .,;!?-]", "")
end

local function text(length)
  local from = uniform(1, #english - length)
  return english:sub(from, from + length - 1)
end

local function uuid()
  local digits = ""
  for _ = 1, 8 do digits = digits .. ("%04x"):format(uniform(0, 0xffff)) end
  return digits:sub(1, 12) .. "4" .. digits:sub(14, 16) .. "8" .. digits:sub(18)
end

local function account(id)
  local address = ("%s%d@%s.com"):format(text(14):gsub("%W", ""), uniform(1, 999),
                                         (text(9):gsub("%W", "")))
  return ("(%d, %d, '%s', '%s', '%s', %d, '%s')"):format(
    id, uniform(1, BRANCHES), uuid(), address:lower(), os.date("!%F %T", uniform(1.5e9, 1.7e9)),
    uniform(0, 1e7), text(uniform(60, 240)))
end

local function insert(name, first, last, row)
  db:bulk_insert_init("INSERT INTO " .. name .. " VALUES")
  for id = first, last do db:bulk_insert_next(row(id)) end
  db:bulk_insert_done()
end

local function create()
  db:query([[CREATE TABLE accounts (id INT PRIMARY KEY, branch INT, uuid UUID, email VARCHAR(80),
             changed TIMESTAMP(6), balance BIGINT, note VARCHAR(240))]])
  db:query("CREATE TABLE history (teller INT, branch INT, account INT, amount INT, made TIMESTAMP(6))")
  for name, count in pairs({branches = BRANCHES, tellers = TELLERS}) do
    db:query("CREATE TABLE " .. name .. " (id INT PRIMARY KEY, balance BIGINT, note VARCHAR(80))")
    insert(name, 1, count, function(id) return ("(%d, 0, '%s')"):format(id, text(80)) end)
  end
end

local function share()
  local each = sysbench.opt.rows / sysbench.opt.threads
  return math.floor(sysbench.tid * each) + 1, math.floor((sysbench.tid + 1) * each)
end

local function fill()
  local first, last = share()
  insert("accounts", first, last, account)
end

-- A page that was only ever loaded has no dead rows and no free space, so an update treats it as
-- none would in service. This updates one row in eight, which is about four in each 8 KiB.
local function age()
  local first, last = share()
  for _ = first, last, 8 * 100 do
    local ids = {}
    for i = 1, 100 do ids[i] = uniform(first, last) end
    db:query("UPDATE accounts SET balance = balance + 1, changed = CURRENT_TIMESTAMP(6)" ..
             " WHERE id IN (" .. table.concat(ids, ",") .. ")")
  end
end

local function command(run, parallel)
  return {function() thread_init() run() end, parallel}
end

sysbench.cmdline.commands = {
  ping = command(function() end),
  create = command(create),
  fill = command(fill, sysbench.cmdline.PARALLEL_COMMAND),
  age = command(age, sysbench.cmdline.PARALLEL_COMMAND),
  count = command(function() print(db:query_row("SELECT COUNT(*) FROM history")) end),
}

function event()
  local id, amount = uniform(1, sysbench.opt.rows), uniform(0, 10000) - 5000
  local teller, branch = uniform(1, TELLERS), uniform(1, BRANCHES)
  local more = ", changed = CURRENT_TIMESTAMP(6)"
  if uniform(1, 100) <= sysbench.opt.rewrite then
    more = more .. ", note = '" .. text(uniform(60, 240)) .. "'"
  end
  local update = "UPDATE %s SET balance = balance + %d %s WHERE id = %d"
  db:query("BEGIN")
  db:query(update:format("accounts", amount, more, id))
  db:query("SELECT balance FROM accounts WHERE id = " .. id)
  db:query(update:format("tellers", amount, "", teller))
  db:query(update:format("branches", amount, "", branch))
  db:query(("INSERT INTO history VALUES (%d, %d, %d, %d, CURRENT_TIMESTAMP(6))"):format(
    teller, branch, id, amount))
  db:query("COMMIT")
end
