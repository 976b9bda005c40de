#include "etcd/store_directory.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <cstdlib>

#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

TEST(StoreDirectory, KeepsAFormerReplicaWhoseSizeIsUnreadable) {
  std::string path = fs::temp_directory_path() / "alate-store-XXXXXX";
  ASSERT_NE(::mkdtemp(path.data()), nullptr);
  const StoreDirectory directory(path);
  fs::create_directories(directory.get_etcd_path() / "member/snap");
  fs::create_symlink("db", directory.get_etcd_path() / "member/snap/db");  // stat() gives ELOOP.
  directory.retire_etcd_files({});
  EXPECT_TRUE(fs::is_symlink(path + "/data/etcd.former/member/snap/db"));
  fs::remove_all(path);
}

TEST(StoreDirectory, ReleasesThePreallocatedLogOfAFormerReplica) {
  std::string path = fs::temp_directory_path() / "alate-store-XXXXXX";
  ASSERT_NE(::mkdtemp(path.data()), nullptr);
  const StoreDirectory directory(path);
  const fs::path member_path = directory.get_etcd_path() / "member";
  for (const char* name : {"snap", "wal"}) fs::create_directories(member_path / name);
  write_private_file(member_path / "snap/db", "database");
  const Bytes segment = "entries" + Bytes(1'000'000, '\0');
  write_private_file(member_path / "wal/0.wal", segment);
  directory.retire_etcd_files({});
  const std::string former_path = path + "/data/etcd.former/member/wal/0.wal";
  struct stat attributes {};
  ASSERT_EQ(::stat(former_path.c_str(), &attributes), 0);
  EXPECT_LT(attributes.st_blocks * 512, 500'000);
  EXPECT_TRUE(read_private_file(former_path) == segment);
  fs::remove_all(path);
}

TEST(StoreDirectory, ReadErrorOnTheMemberFileIsNotDamage) {
  std::string path = fs::temp_directory_path() / "alate-store-XXXXXX";
  ASSERT_NE(::mkdtemp(path.data()), nullptr);
  const StoreDirectory directory(path);
  directory.create_store();
  const SupervisorState state{.identity = {.store_id = 1, .cluster_id = 2},
                              .member = {.key = 3, .runs = {{1, 4}}}};
  directory.save_state(state, {});
  const fs::path member_path = directory.get_data_path() / "member.json";
  fs::rename(member_path, path + "/intact.json");
  fs::create_symlink("member.json", member_path);  // open() gives ELOOP.
  EXPECT_THROW(directory.load_state(), std::runtime_error);

  fs::remove(member_path);  // The error message advises this if the error persists.
  EXPECT_TRUE(directory.load_state().member.is_damaged);

  fs::rename(path + "/intact.json", member_path);
  EXPECT_EQ(directory.load_state(), state);
  fs::remove_all(path);
}

}  // namespace
}  // namespace alate
