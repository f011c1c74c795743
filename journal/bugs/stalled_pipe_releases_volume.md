# A slow pipe made a transfer lose its volume

Status: fixed

Two models found it, one that tested backups and one that followed operators' procedures
(`export_to_pipe_loses_ownership`). After about 6 s of a stalled pipe, or of zeros for one large hole, the volume had no
owner, and `volume delete` removed it without `--force` in the middle of its backup.

**Cause.** Image I/O blocked the thread that runs the event loop, so the stores got no heartbeat. An export also released
the volume before it wrote its trailing zeros.

**Fix.** While the command's thread is in image I/O, a second thread runs the loop every 100 ms
(`background_loop_runner.cc`), and an export holds the volume until the image is complete. Moving the I/O to the second
thread instead would cost two wake-ups for each extent, and a signal could no longer interrupt a blocked write.

**Test.** `test_images.py::test_transfers_keep_their_volumes_while_their_pipes_stall`, also under ThreadSanitizer.
