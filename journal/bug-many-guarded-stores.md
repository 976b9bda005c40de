# A long chain of guarded stores did not compile

- **Found by:** An independent model tester.
- **Symptom:** A procedure with 1,500 guarded `set!` forms compiled for 10 s and raised "invalid bytecode".
- **Cause:** Each store listed the reads of all earlier guards, so the code had quadratic size.
- **Fix:** The reads of over 8 enclosing tests are joined into one variable.
- **Cost:** The joined set may include reads between the tests, which can only cause an error.
- **Test:** The cases `long_chain_of_guarded_stores` and, under sanitizers, `short_chain_of_guarded_stores`.
