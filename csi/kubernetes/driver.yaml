apiVersion: v1
kind: Namespace
metadata:
  name: walbd
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.walbd}
spec: {attachRequired: true, fsGroupPolicy: File}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: walbd}
provisioner: csi.walbd
allowVolumeExpansion: true
---
# For KubeVirt's disks, with volumeMode Block and ReadWriteMany.
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: walbd-migratable}
provisioner: csi.walbd
allowVolumeExpansion: true
parameters: {migratable: "true"}
