# A last row that lacks its identifier and has a name in the column of names is data, not a
# footnote. The control has a name of one word.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

write_file("issuers.csv", f"""ticker,issuer
AAPL,Apple Inc
MSFT,Microsoft Corp
,{"Cargill" if IS_CONTROL else "Cargill Inc"}
""")
result = run_alate("eval", '(table-row-count (read-csv "issuers.csv"))')
check_equal("the row count", "3", result.stdout.strip())
