# The mark overwrites a file that has the VM's name

**Fixed.** Cost: a garbled mark in the directory is no longer replaced, and its VM is listed as unfenced until it is removed.

Found by an independent tester, who named the folder of the images as the fence's directory. The image `db1` lost its header.

**Cause.** Bytes that are no mark were read as an empty one, and then written over.

**Fix.** A file that is longer than a mark, or begins neither as one nor holds only zeros, is a place that can keep no mark.

**Tests.** `AnotherFileOfTheVmsNameIsLeftAlone`.
