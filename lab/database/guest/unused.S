// SQLite names these functions of the C library, and has no use for them here.
        .text
        .irp name, access, acos, acosh, asin, asinh, atan, atan2, atanh, close, cos, cosh, \
          dlclose, dlerror, dlopen, dlsym, exp, fchmod, fchown, fcntl64, fdatasync, fmod, \
          fstat64, ftruncate64, getcwd, geteuid, gettimeofday, localtime_r, log, log10, log2, \
          lstat64, mkdir, mmap64, mremap, munmap, nanosleep, pow, pread64, pthread_create, \
          pthread_join, pwrite64, qsort, read, readlink, rmdir, sin, sinh, sleep, sqrt, stat64, \
          strtod, tan, tanh, trunc, unlink, usleep, utime, write, __stack_chk_fail
        .globl \name
\name:  mov $1f, %edi
        jmp fail
1:      .asciz "SQLite called \name"
        .endr
