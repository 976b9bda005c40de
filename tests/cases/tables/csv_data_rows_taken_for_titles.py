# `read-csv` returns every data row under the real header, or raises. Blank rows and
# a note in an unnamed column do not turn the rows above them into titles.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

BLANK_ROW = "" if IS_CONTROL else ",,\n"
NOTE = "" if IS_CONTROL else "check"
FILES = {
    "blank_row.csv": "symbol,kind,strike\nIBM,stock,\nXOM,stock,\n"
                     f"{BLANK_ROW}AAPL,call,ATM\nMSFT,put,410\nNVDA,put,120\n",
    "text_table.csv": "symbol,exchange,currency\nIBM,NYSE,USD\nXOM,NYSE,USD\n"
                      f"{BLANK_ROW}VOD,LSE,GBP\nBP,LSE,GBP\n7203,TSE,JPY\n",
    "note.csv": f"symbol,exchange,\nIBM,NYSE,\nXOM,NYSE,\nVOD,LSE,{NOTE}\nBP,LSE,\n7203,TSE,\n",
}
wrong_results = {}
for name, text in FILES.items():
    write_file(name, text)
    result = run_alate("eval", f'(let ((table (read-csv "{name}")))'
                               " (list (car (table-column-names table)) (table-row-count table)))")
    if result.returncode == 0 and result.stdout.strip() != "(symbol 5)":
        wrong_results[name] = result.stdout.strip()
check_equal("the files whose first column name and row count are not (symbol 5)", {}, wrong_results)
