# Debian 12's etcd has published authorization bypasses

Status: open

Found by a model that compared walbd with outside specifications.

**Symptom.** Debian 12's etcd 3.4.23 has published authorization bypasses. A holder of any certificate of the
cluster may be able to exceed its etcd role.

**Cause.** The defects are etcd's. walbd accepts any etcd 3.4, and its package depends on Debian's.

**Fix.** No fix has been tried yet.

**Test.** No test shows it: the defects are in etcd, and none was reproduced against walbd's roles.
