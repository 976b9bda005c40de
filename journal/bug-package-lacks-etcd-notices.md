# The package lacked the licence notices of etcd's dependencies

- **Found by:** a model that reviewed the package.
- **Cause:** etcd is linked statically, and Debian's notice for it covers only its own source.
- **Fix:** `packaging/etcd-dependencies` has the notice of each source in Debian's `Built-Using`. `scripts/print_etcd_notices.sh` prints it.
- **Test:** `test_installed_product_runs_the_risk_example`
