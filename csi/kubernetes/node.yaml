# Each node runs the packaged walbd-gateway service, and has the modules nbd, loop and dm_snapshot loaded.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: walbd-csi-node}
spec:
  selector: {matchLabels: {app: walbd-csi-node}}
  template:
    metadata: {labels: {app: walbd-csi-node}}
    spec:
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      hostNetwork: true  # The NBD driver's netlink family exists only there.
      shareProcessNamespace: true  # The pod's first process then reaps the devices' keepers.
      tolerations: [{operator: Exists}]
      containers:
        - name: driver
          image: walbd-csi
          args: [--socket=/csi/csi.sock, --gateway-config=/etc/walbd/gateway/walbd.toml]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: gateway-config, mountPath: /etc/walbd/gateway, readOnly: true}
            - {name: gateway-socket, mountPath: /run/walbd}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.14.0
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/csi.walbd/csi.sock
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - {name: socket, hostPath: {path: /var/lib/kubelet/plugins/csi.walbd, type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: gateway-config, hostPath: {path: /etc/walbd/gateway, type: Directory}}
        - {name: gateway-socket, hostPath: {path: /run/walbd, type: Directory}}
