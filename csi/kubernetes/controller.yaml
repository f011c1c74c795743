apiVersion: v1
kind: ServiceAccount
metadata: {name: walbd-csi-controller}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: walbd-csi-controller}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
  - {apiGroups: [""], resources: [nodes, pods], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - apiGroups: [storage.k8s.io]
    resources: [csinodes, storageclasses, volumeattributesclasses]
    verbs: [get, list, watch]
  - apiGroups: [storage.k8s.io]
    resources: [volumeattachments, volumeattachments/status]
    verbs: [get, list, watch, patch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshots, volumesnapshotclasses]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: walbd-csi-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: walbd-csi-controller}
subjects: [{kind: ServiceAccount, name: walbd-csi-controller}]
---
# One process orders the operations on a volume, so there is one replica. Running pods do not need it.
apiVersion: apps/v1
kind: Deployment
metadata: {name: walbd-csi-controller}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector: {matchLabels: {app: walbd-csi-controller}}
  template:
    metadata: {labels: {app: walbd-csi-controller}}
    spec:
      serviceAccountName: walbd-csi-controller
      priorityClassName: system-cluster-critical
      containers:
        - name: driver
          image: walbd-csi
          args: [--socket=/csi/csi.sock, --api=$(API_URLS), --credentials=/credentials]
          env:
            - {name: API_URLS, valueFrom: {configMapKeyRef: {name: walbd-csi, key: api_urls}}}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: credentials, mountPath: /credentials, readOnly: true}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.3.0
          args: [--csi-address=/csi/csi.sock, --timeout=90s, --extra-create-metadata, --default-fstype=ext4]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.9.0
          args: [--csi-address=/csi/csi.sock, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.14.0
          args: [--csi-address=/csi/csi.sock, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.3.0
          args: [--csi-address=/csi/csi.sock, --timeout=90s]
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: credentials, secret: {secretName: walbd-provisioner, defaultMode: 0400}}
