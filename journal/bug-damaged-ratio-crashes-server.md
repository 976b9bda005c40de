# A damaged ratio crashed a server

- **Found by:** An independent model tester.
- **Symptom:** `deserialize` accepted 0/3 from a flipped bit, and dividing by it raised SIGFPE.
- **Cause:** Decoders checked only the sign of the denominator.
- **Fix:** A decoded ratio must be in lowest terms, and a decoded bignum must be outside the range of a fixnum.
- **Cost:** One GCD per decoded ratio.
- **Test:** `tests/cases/values/damaged_ratio_crashes_server.py`.
