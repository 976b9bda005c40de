// A library for tests/integration/test_foreign.py and bench/helpers.

#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <string>

extern "C" {

double add_doubles(double left, double right) { return left + right; }
float negate_float(float number) { return -number; }
int32_t complement_int32(int32_t number) { return ~number; }
int64_t complement_int64(int64_t number) { return ~number; }
bool negate_bool(bool flag) { return !flag; }
int32_t get_process_id() { return getpid(); }
int32_t get_parent_id() { return getppid(); }

int32_t count_calls() {
  static int32_t call_count = 0;
  return ++call_count;
}

/// Has more arguments of each class than there are registers.
double weigh_arguments(double a, int32_t b, float c, int64_t d, double e, int32_t f, double g,
                       int32_t h, double i, int32_t j, double k, int32_t l, double m, int32_t n,
                       double o, bool p, double q) {
  return a + 2 * b + 3 * c + 4 * static_cast<double>(d) + 5 * e + 6 * f + 7 * g + 8 * h + 9 * i +
         10 * j + 11 * k + 12 * l + 13 * m + 14 * n + 15 * o + 16 * p + 17 * q;
}

const char* append_mark(const char* text) {
  static std::string result;
  result = std::string(text) + "!";
  return *text == '\0' ? nullptr : result.c_str();
}

double add_vectors(double* target, const double* source, int64_t length, int32_t delay_ms) {
  if (delay_ms > 0) usleep(delay_ms * 1000);
  double sum = 0;
  for (int64_t index = 0; index < length; ++index) sum += target[index] += source[index];
  return sum;
}

void fill_bytes(uint8_t* bytes, int64_t length) { std::memset(bytes, 7, length); }

double compute_for(double microseconds) {
  const auto end =
      std::chrono::steady_clock::now() + std::chrono::duration<double, std::micro>(microseconds);
  while (std::chrono::steady_clock::now() < end) continue;
  return microseconds;
}

void raise_signal(int32_t number) { std::raise(number); }
void exit_process(int32_t status) { _exit(status); }
void throw_exception() { throw std::runtime_error("negative volatility"); }

/// Writes its process id to `path`, and never returns.
void hang(const char* path) {
  FILE* file = std::fopen(path, "w");
  std::fprintf(file, "%d\n", getpid());
  std::fclose(file);
  for (;;) pause();
}

void leak_megabytes(int32_t count) {
  static void* volatile block = nullptr;
  for (; count > 0; --count) {
    block = std::memset(std::malloc(1 << 20), 1, 1 << 20);
    usleep(1000);
  }
}
}
