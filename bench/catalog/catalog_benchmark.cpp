// Usage: catalog_benchmark [KEY_COUNT]
// Measures the catalog on eight supervisors in this process, which share one disk.

#include <fmt/format.h>

#include <csignal>

#include "unit/etcd/test_machine.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kLabels = "abcdefgh";

class CatalogBenchmark : public TestMachines {
 public:
  /// Creates keys from `writer_count` closed loops until `is_finished`, and prints the figures.
  void measure_writes(std::string_view title, size_t writer_count,
                      const std::function<bool()>& is_finished) {
    latencies_.clear();
    failure_count_ = 0;
    is_stopping_ = false;
    const Instant start_time = Clock::now();
    for (; writer_count_ < writer_count; ++writer_count_)
      create_key(kLabels[kLabels.size() - 1 - writer_count_ % kLabels.size()]);
    wait_until(is_finished, 1h);
    is_stopping_ = true;
    wait_until([&] { return writer_count_ == 0; });
    const double seconds = Seconds(Clock::now() - start_time).count();
    std::ranges::sort(latencies_);
    const auto get_percentile = [&](size_t percent) {
      return Seconds(latencies_[(latencies_.size() - 1) * percent / 100]).count() * 1000;
    };
    fmt::print(
        "{:<24} {:6.1f} s {:7.0f}/s  p50 {:6.1f} ms  p99 {:6.1f} ms  max {:6.1f} ms  {} failed\n",
        title, seconds, latencies_.size() / seconds, get_percentile(50), get_percentile(99),
        get_percentile(100), failure_count_);
    std::fflush(stdout);
  }
  void measure_writes(std::string_view title, size_t writer_count, Duration duration) {
    measure_writes(title, writer_count,
                   [end = Clock::now() + duration] { return Clock::now() >= end; });
  }

  void measure_listing() {
    const size_t expected_count = created_count_;
    size_t listed_count = 0;
    bool is_complete = false;
    Catalog& catalog = get_machine('a').get_catalog();
    const Catalog::Callback handle_page = [&](const CatalogResult& page) {
      listed_count += page.entries.size();
      is_complete = !page.has_more;
      if (page.has_more) catalog.list_entries({"key/", page.entries.back().key}, handle_page);
    };
    catalog.list_entries({"key/"}, handle_page);
    measure_writes("8 writers, one listing", 8, [&] { return is_complete; });
    if (listed_count < expected_count) throw std::runtime_error("the listing omitted keys");
  }

  size_t get_created_count() const { return created_count_; }

 private:
  void create_key(char label) {
    const std::string key = fmt::format("key/(prices {} {})", label, ++key_count_);
    get_machine(label).get_catalog().commit_transaction(
        {{{key}}, {{key, Bytes(150, 'x')}}},
        [this, label, start_time = Clock::now()](const CatalogResult& result) {
          latencies_.push_back(Clock::now() - start_time);
          ++(result.is_committed ? created_count_ : failure_count_);
          if (!is_stopping_) return create_key(label);
          --writer_count_;
        });
  }

  std::vector<Duration> latencies_;
  size_t key_count_ = 0;
  size_t created_count_ = 0;
  size_t failure_count_ = 0;
  size_t writer_count_ = 0;
  bool is_stopping_ = false;
};

void run_benchmark(size_t key_count) {
  CatalogBenchmark benchmark;
  benchmark.start_machines(kLabels);
  for (const size_t writer_count : {1, 64, 256, 1024})
    benchmark.measure_writes(fmt::format("{} writers", writer_count), writer_count, 3s);
  benchmark.measure_writes("filling", 2048,
                           [&] { return benchmark.get_created_count() >= key_count; });
  benchmark.measure_writes("8 writers", 8, 5s);
  benchmark.measure_listing();
  ::kill(benchmark.get_machine(benchmark.find_leader('h')).get_etcd_pid(), SIGSTOP);
  benchmark.measure_writes("8 writers, leader paused", 8, 6s);
}

}  // namespace
}  // namespace alate

int main(int argument_count, char** arguments) {
  try {
    alate::run_benchmark(argument_count > 1 ? std::stoul(arguments[1]) : 1'000'000);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
