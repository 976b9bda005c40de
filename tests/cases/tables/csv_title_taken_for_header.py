# `read-csv` skips title and comment rows above the header, or raises if the header
# is unclear. It never returns the header as a data row, or a title as the column names.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

# Each entry is a title and a table with 2 rows, whose first column is `key`.
FILES = {
    "strikes.csv": ("Vol surface,EURUSD,,\n,,,\n",
                    "key,90,100,110\n1Y,0.1,0.2,0.3\n2Y,0.2,0.3,0.4\n"),
    "text_table.csv": ("As of,2027-01-08,\n,,\n",
                       "key,sector,country\nIBM,Tech,US\nBP,Energy,UK\n"),
    "comment.csv": ("# Source: vendor, version 2\n", "key,sector\nIBM,Tech\nBP,Energy\n"),
}
wrong_results = {}
for name, (title, text) in FILES.items():
    write_file(name, text if IS_CONTROL else title + text)
    result = run_alate("eval", f'(let ((table (read-csv "{name}")))'
                               " (list (car (table-column-names table)) (table-row-count table)))")
    if result.returncode == 0 and result.stdout.strip() != "(key 2)":
        wrong_results[name] = result.stdout.strip()
check_equal("the files whose first column name and row count are not (key 2)", {}, wrong_results)
