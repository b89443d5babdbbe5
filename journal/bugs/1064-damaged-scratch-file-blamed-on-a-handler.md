# Bug 1064: a damaged scratch file was blamed on a handler

Found by an independent check of the containers. The error came while a walk's held updates were read back, inside the container's handler. It is now caught there, and the message names the file. The test is `HeldArrivals.BlameTheScratchFileForItsDamageAndNoHandler`.
