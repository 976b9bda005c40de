# Text that looks like a number is quoted, and a column whose header and cells are all
# quoted is read as strings. So such text survives `write-csv` and `read-csv`.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

trade_ids = "101.102" if IS_CONTROL else "101,102"
result = run_alate("eval", f"""
(write-csv (make-table '((trade-ids "{trade_ids}" "103") (pnl 10 20))) "netting.csv")
(table-column (read-csv "netting.csv") 'trade-ids)""")
check_equal("the column", f'#("{trade_ids}" "103")', result.stdout.strip())
