BUILD ?= build
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
SANITIZED_TARGET ?= test

.PHONY: all configure test test-unit test-integration test-cases test-address test-thread demo \
  reference package lint clean

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target alate

configure:
	@scripts/install_packages.sh build
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS) \
	  $(if $(shell command -v ccache),-DCMAKE_CXX_COMPILER_LAUNCHER=ccache)

test: test-unit test-integration

test-unit: configure
	@scripts/install_packages.sh test
	cmake --build $(BUILD) -j $(JOBS)
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure $(CTEST_FLAGS)

# loadgroup assigns the tests one at a time. The default gives adjacent slow tests to one worker.
test-integration: all
	@scripts/install_packages.sh test
	ALATE=$(abspath $(BUILD))/alate /usr/bin/python3 -m pytest -q -n $$(( ($(JOBS) + 3) / 4 )) \
	  --dist loadgroup

# Each case starts its own cluster, and many check a time limit, so a case gets three cores.
test-cases: all
	@scripts/install_packages.sh test
	ALATE=$(BUILD)/alate /usr/bin/python3 tests/cases/run_cases.py \
	  --jobs $$(( ($(JOBS) + 2) / 3 )) $(CASE_FLAGS)

.NOTPARALLEL:

# Removing a safeguard checks the tests, not memory or threads, and its search of seeds would take
# over ten times as long. Sanitizers do not see generated code, so few random programs suffice.
test-address test-thread: export CTEST_FLAGS = -E SafeguardTest
test-address test-thread: export ALATE_RANDOM_PROGRAM_COUNT = 4
test-address test-thread: export CASE_FLAGS = --sanitized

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

package: all
	cd $(BUILD) && cpack

lint:
	@scripts/install_packages.sh build test lint
	scripts/lint.sh

clean:
	rm -rf $(BUILD)
