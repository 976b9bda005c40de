#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

namespace alate {

/// A thread-safe map that holds NodeObjects weakly. The destructor of `Object` must call remove.
/// `Key` may be a view of memory inside the object.
template <typename Key, typename Object, typename Hash = boost::hash<Key>>
class InternTable {
 public:
  /// Returns the live object for `key`, or nullptr.
  Object* find(const Key& key) {
    const std::lock_guard lock(mutex_);
    return find_locked(key);
  }

  /// Returns the live object for `key`, or else the Object* that `create()` returns, which is
  /// stored under its get_key(). `create` runs under the table's lock.
  template <typename Create>
  Object& intern(const Key& key, Create&& create) {
    const std::lock_guard lock(mutex_);
    if (Object* existing = find_locked(key)) return *existing;
    Object* object = create();
    objects_.emplace(object->get_key(), object);
    return *object;
  }

  /// Unlike find, this does not keep the object alive, so only the node collector may dereference
  /// it.
  const Object* peek_object(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = objects_.find(key);
    return entry == objects_.end() ? nullptr : entry->second;
  }

  /// Whether `predicate`, which runs under the table's lock, holds for the result of peek_object.
  template <typename Predicate>
  bool contains_if(const Key& key, Predicate&& predicate) {
    const std::lock_guard lock(mutex_);
    const auto entry = objects_.find(key);
    return entry != objects_.end() && predicate(*entry->second);
  }

  void remove(const Object& object) {
    const std::lock_guard lock(mutex_);
    const auto entry = objects_.find(object.get_key());
    if (entry != objects_.end() && entry->second == &object) objects_.erase(entry);
    if (objects_.bucket_count() > 256 + 8 * objects_.size()) objects_.rehash(0);
  }

  size_t get_size() {
    const std::lock_guard lock(mutex_);
    return objects_.size();
  }

 private:
  Object* find_locked(const Key& key) {
    const auto entry = objects_.find(key);
    if (entry == objects_.end()) return nullptr;
    if (entry->second->try_retain()) return entry->second;
    objects_.erase(entry);
    return nullptr;
  }

  std::mutex mutex_;
  boost::unordered_flat_map<Key, Object*, Hash> objects_;
};

}  // namespace alate
