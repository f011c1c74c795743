# Debian 12's etcd has published authorization bypasses

Status: open

Found by a model that compared walbd with outside specifications.

**Symptom.** Debian 12's etcd 3.4.23 has published authorization bypasses. A holder of any certificate of the
cluster may be able to exceed its etcd role. None was tried against walbd's roles.

| Advisory | What a client can do without the permission | Fixed in |
|---|---|---|
| [CVE-2026-33343](https://osv.dev/vulnerability/BIT-etcd-2026-33343) | Access any key, from a nested transaction | 3.4.42 |
| [CVE-2026-33413](https://osv.dev/vulnerability/CVE-2026-33413) | List the members, change alarms and leases, and compact the history | 3.4.42 |
| [CVE-2026-44283](https://raw.githubusercontent.com/CVEProject/cvelistV5/main/cves/2026/44xxx/CVE-2026-44283.json) | Read a key's previous value, or attach a lease, by a put in a transaction | 3.4.44 |
| [CVE-2026-73499](https://osv.dev/vulnerability/CVE-2026-73499) | Watch every key that sorts after a single key that it may read | 3.5.33 |

The last advisory names no release of the 3.4 series, which its maintainers ended with 3.4.45 in June 2026. Whether 3.4 has
that defect was not checked. A gateway's user does have permissions for single keys (`Account::AllowKey`), so it would then see changes of
the keys that are hidden from it, such as the stores' progress.

**Cause.** The defects are etcd's. `scripts/install-dependencies.sh` installs Debian's `etcd-server`, and the package suggests it.
The changelog of its version 3.4.23-4 ends in January 2023, so it has none of these fixes.

**Why it is open.** Clients talk to etcd directly, so walbd cannot filter their requests. A fix needs an etcd from
outside Debian 12: 3.4.44 or later for the first three advisories, and 3.5.33 or later for all four. The black-box suite has run with
3.5.30, the newest that Debian had in any suite. Debian 13 has 3.5.16. Refusing an older etcd would stop every existing cluster on Debian 12.

**Test.** `test_installed_etcd_is_at_least_the_release_with_the_authorization_fixes` in `tests/cluster/test_etcd_version.py` is expected
to fail. It only compares the output of `etcd --version` with 3.4.44. It does not show that a bypass works, and would not notice a backported fix.
