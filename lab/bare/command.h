// What the harness can order. guest.py mirrors it.
#pragma once

enum Command { kLoad, kIdle, kRun, kCheck };
