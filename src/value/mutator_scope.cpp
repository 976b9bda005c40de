#include "value/mutator_scope.h"

#include <boost/container/flat_set.hpp>
#include <condition_variable>
#include <mutex>

namespace alate {
namespace {

struct ScopeTable {
  std::mutex mutex;
  std::condition_variable scope_ended;
  boost::container::flat_set<uint64_t> open_serials;
  uint64_t last_serial = 0;
};

ScopeTable& get_scope_table() {
  static auto* table = new ScopeTable;  // Never destroyed: threads may outlive main.
  return *table;
}

}  // namespace

MutatorScope::MutatorScope() {
  ScopeTable& table = get_scope_table();
  const std::lock_guard lock(table.mutex);
  serial_ = ++table.last_serial;
  table.open_serials.insert(serial_);
}

MutatorScope::~MutatorScope() {
  ScopeTable& table = get_scope_table();
  const std::lock_guard lock(table.mutex);
  table.open_serials.erase(serial_);
  table.scope_ended.notify_all();
}

void MutatorScope::await_open_scopes() {
  ScopeTable& table = get_scope_table();
  std::unique_lock lock(table.mutex);
  table.scope_ended.wait(lock, [&table, serial = table.last_serial] {
    return table.open_serials.empty() || *table.open_serials.begin() > serial;
  });
}

}  // namespace alate
