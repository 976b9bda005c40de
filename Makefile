BUILD ?= build
JOBS ?= $(shell nproc)
# An integration test or a case starts its own cluster, and many check a time limit.
UNIT_JOBS ?= $(JOBS)
INTEGRATION_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
CASE_JOBS ?= $(shell echo $$(( ($(JOBS) * 5 + 3) / 8 )))
CCACHE ?= $(shell command -v ccache)
CMAKE_FLAGS ?=
SANITIZED_TARGET ?= test
# Each test target writes a JUnit file here.
REPORT_DIRECTORY ?= $(BUILD)/reports
# `make check` lints the files that differ from this branch.
BASE ?= main
# Stages of CI that run at once share a build directory, which Ninja does not lock.
LOCK = mkdir -p $(BUILD) && flock --close $(BUILD)

.PHONY: all configure build-tests check test test-unit test-integration test-cases test-address \
  test-dataframes test-quantlib test-thread demo reference known-issues package wheel lint lint-changed clean

.NOTPARALLEL:

all: configure
	$(LOCK) cmake --build $(BUILD) -j $(JOBS) --target alate

configure:
	@scripts/install_packages.sh build
	@test -f $(BUILD)/build.ninja || { $(LOCK) cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS) \
	  $(if $(CCACHE),-DCMAKE_CXX_COMPILER_LAUNCHER=$(CCACHE)); }

build-tests: configure
	$(LOCK) cmake --build $(BUILD) -j $(JOBS) -- -k 0

check:
	@scripts/install_packages.sh check
	$(MAKE) --keep-going lint-changed test-unit test-cases CTEST_FLAGS="-E SafeguardTest" \
	  CASE_FLAGS="--no-cluster --skip-exclusive"

test: test-unit test-integration

# In CI, an earlier stage has reported any compile error, and the tests that did compile still run.
test-unit:
	@scripts/install_packages.sh test
	$(if $(CI),-)$(MAKE) build-tests
	@mkdir -p $(REPORT_DIRECTORY)
	ctest --test-dir $(BUILD) -j $(UNIT_JOBS) --output-on-failure --timeout 1200 \
	  --output-junit $(abspath $(REPORT_DIRECTORY))/unit.xml $(CTEST_FLAGS)

# loadgroup assigns the tests one at a time. The default gives adjacent slow tests to one worker.
test-integration: all
	@scripts/install_packages.sh test
	ALATE=$(abspath $(BUILD))/alate /usr/bin/python3 -m pytest -q -n $(INTEGRATION_JOBS) \
	  --dist loadgroup --junitxml=$(REPORT_DIRECTORY)/integration.xml $(PYTEST_FLAGS)

# Debian has neither Polars nor pyarrow. This environment also has the newest NumPy and pandas.
# Its Python lacks os.pidfd_open, with which two tests watch a client.
test-dataframes: all
	test -x $(BUILD)/conda/bin/pytest || micromamba create -q -y -p $(abspath $(BUILD))/conda \
	  -c conda-forge python=3.12 pandas=3 polars=1 pyarrow=25 pytest pytest-timeout
	ALATE=$(abspath $(BUILD))/alate $(BUILD)/conda/bin/pytest -q -o 'pythonpath=python tools/testbed' \
	  --junitxml=$(REPORT_DIRECTORY)/dataframes.xml -k 'not client' \
	  tests/dataframes tests/integration/test_python.py
	ALATE=$(BUILD)/alate DATA_PYTHON=$(abspath $(BUILD))/conda/bin/python /usr/bin/python3 \
	  tests/cases/run_cases.py --dataframes --report $(REPORT_DIRECTORY)/dataframe-cases.xml

# Debian's QuantLib needs an older Boost than Alate does, so both are unpacked, not installed.
test-quantlib: all
	@scripts/install_packages.sh test
	mkdir -p $(BUILD)/quantlib && cd $(BUILD)/quantlib && { test -d usr/include/ql || \
	  $(CURDIR)/scripts/unpack_packages.sh libboost1.74-dev libquantlib0-dev libquantlib0v5; }
	ALATE=$(abspath $(BUILD))/alate QUANTLIB=$(abspath $(BUILD))/quantlib/usr /usr/bin/python3 \
	  -m pytest -q --junitxml=$(REPORT_DIRECTORY)/quantlib.xml tests/quantlib

test-cases: all
	@scripts/install_packages.sh test
	ALATE=$(BUILD)/alate /usr/bin/python3 tests/cases/run_cases.py --jobs $(CASE_JOBS) \
	  --report $(REPORT_DIRECTORY)/cases.xml $(CASE_FLAGS)

# Removing a safeguard checks the tests, not memory or threads, and its search of seeds would take
# over ten times as long. Sanitizers do not see generated code, so few random programs suffice.
# The tests of the fault checkers and of the case runner run no C++.
test-address test-thread: export CTEST_FLAGS = -E SafeguardTest
test-address test-thread: export ALATE_RANDOM_PROGRAM_COUNT = 4
test-address test-thread: export CASE_FLAGS = --sanitized
test-address test-thread: export PYTEST_FLAGS = --ignore=tests/integration/test_fault_checkers.py \
  --ignore=tests/integration/test_case_runner.py

test-address:
	$(MAKE) $(SANITIZED_TARGET) BUILD=build-address CMAKE_FLAGS=-DALATE_SANITIZE=address,undefined

# ThreadSanitizer's address map does not allow the randomization of recent kernels. The omitted tests
# exercise the compiler on one thread, and take minutes under it.
test-thread:
	TSAN_OPTIONS=halt_on_error=1 PYTEST_ADDOPTS='-k "not random_program and not macro"' setarch -R \
	  $(MAKE) $(SANITIZED_TARGET) BUILD=build-thread CMAKE_FLAGS=-DALATE_SANITIZE=thread

demo: all
	$(BUILD)/alate run --nodes 4 examples/risk/main.scm

reference: all
	$(BUILD)/alate reference > docs/reference.md

known-issues:
	/usr/bin/python3 scripts/generate_known_issues.py

package: all
	cd $(BUILD) && cpack

wheel: all
	@scripts/install_packages.sh wheel
	scripts/build_wheel.sh $(BUILD) $(BUILD)

lint:
	@scripts/install_packages.sh build test lint
	JOBS=$(JOBS) scripts/lint.sh

lint-changed:
	@scripts/install_packages.sh build test lint
	JOBS=$(JOBS) scripts/lint.sh --since $(BASE)

clean:
	rm -rf $(BUILD)
