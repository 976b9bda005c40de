# A table of text with its header in row 1 is read without options, also if the cells of an early
# data row end with words such as "Company" and "Client". The control uses "Ford Motor Co".
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

write_file("counterparties.csv", f"""counterparty,relationship
Nomura,Prime Broker
Ford Motor {"Co" if IS_CONTROL else "Company"},Client
Deutsche Bank,Prime Broker
Acme Ltd,Client
""")
result = run_alate("eval", '(table-row-count (read-csv "counterparties.csv"))')
check_equal("the row count", "4", result.stdout.strip())
