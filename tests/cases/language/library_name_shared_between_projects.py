# An import finds its library beside the importing file (docs/language.md), and loads it again
# if the sources differ. So the second of two projects that each have a library (settings) uses its
# own, or gets an error; it never silently computes with the first project's library.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

for project, rate in [("first", 1), ("second", 2)]:
    write_file(f"{project}/settings.sld", f"""
      (define-library (settings) (export rate) (import (scheme base))
        (begin (define rate {rate})))""")
    write_file(f"{project}/main.scm", f'(import (settings)) (format #t "{project}: ~a~%" rate)')
projects = ["second"] if IS_CONTROL else ["first", "second"]
output = run_alate(
    "repl", input_text="".join(f'(load "{project}/main.scm")\n' for project in projects)).stdout
is_refused = "first: 1" in output and "error" in output and "second: 1" not in output
check_condition("second: 2" in output or is_refused, "second: 2, or an error", output.splitlines())
