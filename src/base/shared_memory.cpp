#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/shm.h>
#include <unistd.h>

#include <bit>
#include <cstdint>
#include <cstring>
#include <random>

namespace alate {
namespace {

/// The content of the file, and the end of the segment. An id alone may have been reused.
struct SegmentName {
  int64_t id = -1;
  uint64_t nonce = 0;
};

char* attach_segment(int id) {
  void* const memory = ::shmat(id, nullptr, 0);
  return std::bit_cast<intptr_t>(memory) == -1 ? nullptr : static_cast<char*>(memory);
}

void* attach_named_segment(int file, size_t size) {
  SegmentName name;
  shmid_ds status{};
  if (::pread(file, &name, sizeof(name), 0) != sizeof(name) ||
      ::shmctl(static_cast<int>(name.id), IPC_STAT, &status) != 0 ||
      status.shm_segsz != size + sizeof(name) || status.shm_perm.cuid != ::geteuid())
    return nullptr;
  char* const memory = attach_segment(static_cast<int>(name.id));
  if (memory == nullptr || std::memcmp(memory + size, &name, sizeof(name)) == 0) return memory;
  ::shmdt(memory);
  return nullptr;
}

void* create_named_segment(int file, size_t size) {
  const int id = ::shmget(IPC_PRIVATE, size + sizeof(SegmentName), 0600);
  char* const memory = attach_segment(id);
  ::shmctl(id, IPC_RMID, nullptr);  // Linux still lets other processes attach it.
  if (memory == nullptr) return nullptr;
  const SegmentName name{id, std::random_device()()};
  std::memcpy(memory + size, &name, sizeof(name));
  if (::pwrite(file, &name, sizeof(name), 0) == sizeof(name)) return memory;
  ::shmdt(memory);
  return nullptr;
}

}  // namespace

void* attach_shared_memory(const std::string& path, size_t size) {
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600);
  if (file < 0) return nullptr;
  ::flock(file, LOCK_EX);
  void* memory = attach_named_segment(file, size);
  if (memory == nullptr) memory = create_named_segment(file, size);
  ::close(file);
  return memory;
}

void detach_shared_memory(void* memory) { ::shmdt(memory); }

}  // namespace alate
